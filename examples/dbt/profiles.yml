silt:
  target: demo
  outputs:
    demo:
      type: postgres
      host: "{{ env_var('PGHOST', '127.0.0.1') }}"
      port: "{{ env_var('PGPORT', '5432') | as_number }}"
      user: silt
      password: "{{ env_var('PGPASSWORD', '') }}"
      dbname: silt
      schema: analytics
      threads: 4
