name: shop
profile: silt

flags:
  send_anonymous_usage_stats: false

models:
  shop:
    +persist_docs: { relation: true, columns: true }
    staging:
      +materialized: view
    marts:
      +materialized: table
