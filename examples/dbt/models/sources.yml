sources:
  - name: demo
    description: The tables that `silt demo` keeps writing.
    schema: public
    tables:
      - name: orders
      - name: games
