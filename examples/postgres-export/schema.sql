CREATE TABLE IF NOT EXISTS lineal_events (
  store_id text NOT NULL,
  seq bigint NOT NULL,
  client_id text NOT NULL,
  id text NOT NULL,
  type text NOT NULL,
  -- jsonb would refuse valid payloads, such as "\u0000".
  data json NOT NULL,
  committed_at timestamptz,
  PRIMARY KEY (store_id, seq)
);

-- Each store's position. It does not depend on the number of workers.
CREATE TABLE IF NOT EXISTS lineal_stores (store_id text PRIMARY KEY, seq bigint NOT NULL, cursor text NOT NULL);

-- Each worker's position in the feed of changed stores.
CREATE TABLE IF NOT EXISTS lineal_workers (name text PRIMARY KEY, cursor text NOT NULL);
