// Writes and reads through pgx, and prints what comes back.
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	ctx := context.Background()
	pool := must(pgxpool.New(ctx, os.Args[1]))
	defer pool.Close()
	must(pool.Exec(ctx, "CREATE TABLE scratch.t (k INT PRIMARY KEY, sizes BIGINT[], at TIMESTAMPTZ, doc JSONB)"))

	copied := pgx.CopyFromRows([][]any{{1, []int64{1, 2}, time.Unix(0, 0), map[string]int{"a": 1}}, {2, nil, nil, nil}})
	fmt.Println(must(pool.CopyFrom(ctx, pgx.Identifier{"scratch", "t"}, []string{"k", "sizes", "at", "doc"}, copied)))

	batch := &pgx.Batch{}
	batch.Queue("INSERT INTO scratch.t (k, sizes) VALUES ($1, $2)", 3, []int64{})
	batch.Queue("UPDATE scratch.t SET at = $1 WHERE k = $2", time.Unix(60, 0), 2)
	must(0, pgx.BeginFunc(ctx, pool, func(tx pgx.Tx) error { return tx.SendBatch(ctx, batch).Close() }))

	for _, sql := range []string{
		"SELECT * FROM scratch.t WHERE k = ANY($1) ORDER BY k",
		"SELECT * FROM shop.customers WHERE id = ANY($1) ORDER BY id",
	} {
		fmt.Println(must(pgx.CollectRows(must(pool.Query(ctx, sql, []int32{1, 2, 3})), pgx.RowToMap)))
	}
}
