# Three nodes on one machine, on the ports 7401 to 7403. This file has not run in a container engine.
#
#   export LINEAL_JWT_SECRET=$(openssl rand -hex 32)
#   docker compose --file deploy/compose.yaml up --detach
#   lineal init --url http://127.0.0.1:7401 --token "$(lineal token --right admin --all-stores)"   # once
x-node: &node
  image: lineal:0.4.0
  restart: unless-stopped
  stop_grace_period: 60s

x-environment: &environment
  LINEAL_PEERS: 1=node1:7450,2=node2:7450,3=node3:7450
  LINEAL_JWT_SECRET: ${LINEAL_JWT_SECRET:?}
  # The peer port is not published. On Linux, users of this machine can still reach it.
  LINEAL_ALLOW_UNAUTHENTICATED_PEERS: "true"

services:
  node1:
    <<: *node
    environment: { <<: *environment, LINEAL_NODE_ID: "1" }
    ports: ["127.0.0.1:7401:7400"]
    volumes: ["node1:/var/lib/lineal"]
  node2:
    <<: *node
    environment: { <<: *environment, LINEAL_NODE_ID: "2" }
    ports: ["127.0.0.1:7402:7400"]
    volumes: ["node2:/var/lib/lineal"]
  node3:
    <<: *node
    environment: { <<: *environment, LINEAL_NODE_ID: "3" }
    ports: ["127.0.0.1:7403:7400"]
    volumes: ["node3:/var/lib/lineal"]

volumes: { node1: {}, node2: {}, node3: {} }
