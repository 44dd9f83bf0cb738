snapshots:
  - name: by_timestamp
    relation: ref('people')
    config: { unique_key: id, strategy: timestamp, updated_at: updated_at, hard_deletes: invalidate }
  - name: by_check
    relation: ref('people')
    config: { unique_key: id, strategy: check, check_cols: all, hard_deletes: new_record }
