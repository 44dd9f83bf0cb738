server:
  target: only
  outputs:
    only:
      type: postgres
      host: 127.0.0.1
      port: "{{ env_var('PGPORT') | as_number }}"
      user: silt
      password: ""
      dbname: "{{ env_var('PGDATABASE') }}"
      schema: built
      threads: 8
