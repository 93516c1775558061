// Postgres-export copies every event of all stores with a prefix into PostgreSQL, exactly once, and follows them.
// Run one process for each shard. The connection comes from DATABASE_URL or the PG* variables.
//
//	go run ./examples/postgres-export -url http://127.0.0.1:7400 -store crew- -shard-index 0 -shard-count 2
package main

import (
	"context"
	_ "embed"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/examples/internal/command"
)

//go:embed schema.sql
var schema string

const reconnectDelay = time.Second

// errDatabase marks a failure after which the export starts again from what the database has.
var errDatabase = errors.New("database")

func main() {
	index, count := flag.Uint("shard-index", 0, "this worker's shard, from 0"), flag.Uint("shard-count", 1, "number of workers")
	command.Run("", func(ctx context.Context, server client.Server, prefix string) error {
		config, err := pgx.ParseConfig(os.Getenv("DATABASE_URL"))
		if err != nil {
			return err
		}
		if *index >= *count {
			return fmt.Errorf("-shard-index is %d, expected less than -shard-count, %d", *index, *count)
		}
		cluster, err := client.NewCluster(server)
		if err != nil {
			return err
		}
		defer cluster.Close()
		selection := client.StoreListOptions{Prefix: prefix, Shard: client.Shard{Index: uint32(*index), Count: uint32(*count)}}
		for ; ; time.Sleep(reconnectDelay) {
			if err := runExport(ctx, cluster, config, selection); !errors.Is(err, errDatabase) || ctx.Err() != nil {
				return err
			} else {
				log.Print(err)
			}
		}
	})
}

func runExport(ctx context.Context, cluster *client.Cluster, config *pgx.ConnConfig, selection client.StoreListOptions) error {
	database, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return fmt.Errorf("%w: %w", errDatabase, err)
	}
	defer database.Close(ctx)
	workerName := fmt.Sprintf("%v %s", selection.Shard, selection.Prefix)
	options := client.ExportOptions{StoreListOptions: selection, StoreCursors: map[string]string{}}
	if err := loadPositions(ctx, database, workerName, &options); err != nil {
		return fmt.Errorf("%w: %w", errDatabase, err)
	}
	for batch, err := range cluster.Export(ctx, options) {
		if err != nil {
			return err
		}
		if err := storeBatch(ctx, database, workerName, batch); err != nil {
			return fmt.Errorf("%w: %w", errDatabase, err)
		}
	}
	return nil
}

func loadPositions(ctx context.Context, database *pgx.Conn, workerName string, options *client.ExportOptions) error {
	// Concurrent workers would otherwise both create a table.
	if _, err := database.Exec(ctx, "SELECT pg_advisory_xact_lock(hashtext('lineal'));"+schema); err != nil {
		return err
	}
	// This position is read first, so the stores' positions include everything before it.
	err := database.QueryRow(ctx, "SELECT cursor FROM lineal_workers WHERE name = $1", workerName).Scan(&options.After)
	if err != nil && !errors.Is(err, pgx.ErrNoRows) {
		return err
	}
	var storeID, cursor string
	rows, _ := database.Query(ctx, "SELECT store_id, cursor FROM lineal_stores WHERE starts_with(store_id, $1)", options.Prefix)
	_, err = pgx.ForEachRow(rows, []any{&storeID, &cursor}, func() error {
		if options.Shard.Contains(storeID) {
			options.StoreCursors[storeID] = cursor
		}
		return nil
	})
	return err
}

// storeBatch writes the events and the positions in one transaction. If another worker has stored one
// of the events, the primary key fails it, and this worker loads the positions again.
func storeBatch(ctx context.Context, database *pgx.Conn, workerName string, batch client.ExportBatch) error {
	var rows [][]any
	var storeIDs, cursors, deletedIDs []string
	var seqs []int64
	for _, store := range batch.Stores {
		if store.IsDeleted {
			deletedIDs = append(deletedIDs, store.StoreID)
			continue
		}
		for _, event := range store.Events {
			var committedAt *time.Time
			if !event.CommittedAt.IsZero() {
				committedAt = &event.CommittedAt
			}
			rows = append(rows, []any{store.StoreID, int64(event.Seq), event.ClientID, event.ID, event.Type, event.Data, committedAt})
		}
		storeIDs, cursors = append(storeIDs, store.StoreID), append(cursors, store.Cursor)
		seqs = append(seqs, int64(store.Events[len(store.Events)-1].Seq))
	}
	return pgx.BeginFunc(ctx, database, func(transaction pgx.Tx) error {
		columns := []string{"store_id", "seq", "client_id", "id", "type", "data", "committed_at"}
		if _, err := transaction.CopyFrom(ctx, pgx.Identifier{"lineal_events"}, columns, pgx.CopyFromRows(rows)); err != nil {
			return err
		}
		var statements pgx.Batch
		statements.Queue(`INSERT INTO lineal_stores SELECT * FROM unnest($1::text[], $2::bigint[], $3::text[])
			ON CONFLICT (store_id) DO UPDATE SET seq = excluded.seq, cursor = excluded.cursor`, storeIDs, seqs, cursors)
		statements.Queue("DELETE FROM lineal_events WHERE store_id = ANY($1)", deletedIDs)
		statements.Queue("DELETE FROM lineal_stores WHERE store_id = ANY($1)", deletedIDs)
		statements.Queue("INSERT INTO lineal_workers VALUES ($1, $2) ON CONFLICT (name) DO UPDATE SET cursor = excluded.cursor", workerName, batch.Cursor)
		return transaction.SendBatch(ctx, &statements).Close()
	})
}
