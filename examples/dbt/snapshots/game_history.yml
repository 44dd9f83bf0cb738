snapshots:
  - name: game_history
    description: Every title and genre that a run has seen a game with.
    relation: source('demo', 'games')
    config:
      unique_key: game_id
      strategy: check
      check_cols: [title, genre]
