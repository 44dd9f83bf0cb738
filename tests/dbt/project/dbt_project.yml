# Every kind of model and snapshot. The variable `round` makes the data, and some columns, change from one build to the next.
name: every_kind
profile: server

flags:
  send_anonymous_usage_stats: false

models:
  +persist_docs: { relation: true, columns: true }
  +grants: { select: [dbt_test_user_1] }
