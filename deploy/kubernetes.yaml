# Three nodes in three zones, on Kubernetes 1.35 or later. docs/deployment.md has the secrets that
# they need, and says what was tested. kubernetes-init.yaml creates their cluster, and kubernetes-growth.yaml adds nodes.
apiVersion: v1
kind: Service
metadata:
  name: lineal-peers
spec:
  clusterIP: None
  # A node becomes ready only after it has reached its peers.
  publishNotReadyAddresses: true
  selector: { app: lineal }
  ports: [{ name: peers, port: 7450 }]
---
apiVersion: v1
kind: Service
metadata:
  name: lineal
spec:
  selector: { app: lineal }
  ports: [{ name: clients, port: 7400 }]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: lineal
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: lineal }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: lineal
spec:
  serviceName: lineal-peers
  # Do not scale this set: LINEAL_PEERS never changes. Further nodes join from kubernetes-growth.yaml.
  replicas: 3
  ordinals: { start: 1 }
  # No node is ready alone, so they cannot start in order.
  podManagementPolicy: Parallel
  minReadySeconds: 30
  selector:
    matchLabels: { app: lineal, set: initial }
  template:
    metadata:
      labels: { app: lineal, set: initial }
    spec:
      # Service links would define LINEAL_* variables, which are the node's flags.
      enableServiceLinks: false
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 60
      securityContext: { runAsNonRoot: true, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: lineal }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: { app: lineal }
      containers:
        - name: lineal
          image: lineal:0.4.0
          # LINEAL_ARCHIVE and its AWS_* variables
          envFrom: [{ secretRef: { name: lineal-archive } }]
          env:
            - name: LINEAL_NODE_ID
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" }
            - name: LINEAL_PEERS
              value: 1=lineal-1.lineal-peers:7450,2=lineal-2.lineal-peers:7450,3=lineal-3.lineal-peers:7450
            # Kubernetes copies this label from the pod's machine. A node refuses an empty value.
            - name: LINEAL_FAILURE_DOMAIN
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" }
            # The pod's own name may not resolve yet when it starts.
            - { name: LINEAL_PEER_LISTEN, value: ":7450" }
            - { name: LINEAL_PEER_TLS_CERT, value: /etc/lineal/peers/peer.pem }
            - { name: LINEAL_PEER_TLS_KEY, value: /etc/lineal/peers/peer.key }
            - { name: LINEAL_PEER_TLS_CA, value: /etc/lineal/peers/ca.pem }
            - { name: LINEAL_JWT_SECRET_FILE, value: /etc/lineal/tokens/jwt-secret }
            - { name: LINEAL_MEMORY_BUDGET, value: 3GiB }
            - { name: LINEAL_LOG_FORMAT, value: json }
          ports:
            - { name: clients, containerPort: 7400 }
            - { name: peers, containerPort: 7450 }
          resources:
            requests: { cpu: "2", memory: 4Gi }
            limits: { memory: 4Gi }
          startupProbe:
            httpGet: { path: /healthz, port: clients }
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: { path: /healthz, port: clients }
            timeoutSeconds: 6
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /readyz, port: clients }
            periodSeconds: 2
            timeoutSeconds: 2
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/lineal }
            # lineal push copies a large pipe there.
            - { name: tmp, mountPath: /tmp }
            - { name: peers, mountPath: /etc/lineal/peers, readOnly: true }
            - { name: tokens, mountPath: /etc/lineal/tokens, readOnly: true }
      volumes:
        - { name: tmp, emptyDir: {} }
        - { name: peers, secret: { secretName: lineal-peers } }
        - { name: tokens, secret: { secretName: lineal-tokens } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
