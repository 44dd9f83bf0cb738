models:
  - name: sales
    description: Each order, with what it has earned. As a view, it is always current.
    columns:
      - name: order_id
        data_tests: [unique, not_null]
      - name: status
        data_tests:
          - relationships:
              arguments: { to: "ref('statuses')", field: status }

  - name: revenue_by_game
    description: Each run builds this anew, and swaps it into place in one commit.
    columns:
      - name: game_id
        data_tests: [unique, not_null]
      - name: revenue
        description: In whole units of currency.

  - name: daily_revenue
    description: Each run merges the days that have changed into this table.
