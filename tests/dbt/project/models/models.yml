models:
  - name: people
    description: The latest version of each person, with "quotes" and $$dollars$$.
    columns:
      - name: id
        description: It's never reused.
        data_tests: [unique, not_null]
  - name: shouted
    description: A view.
    columns:
      - name: id
        description: A column of a view.
        data_tests:
          - relationships:
              arguments: { to: "ref('people')", field: id }
          - accepted_values:
              arguments: { values: [1, 2], quote: false }
              config: { severity: warn, store_failures: true, schema: failures, alias: unexpected_ids }
  - name: contracted
    columns:
      - { name: id, data_type: int, constraints: [{ type: primary_key }, { type: check, expression: id > 0 }] }
      - { name: name, data_type: text }
      - { name: price, data_type: "numeric(10, 3)" }

unit_tests:
  - name: totals_add_up
    model: totals
    given:
      - input: ref('shouted')
        rows: [{ id: 1, price: 1.5 }, { id: 2, price: 2.25 }]
    expect:
      rows: [{ people: 2, price: "3.750" }]
