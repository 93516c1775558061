# Further nodes for the cluster of kubernetes.yaml, from ID 4. The pods differ from those only in how they find their peers.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: lineal-added
spec:
  serviceName: lineal-peers
  # Raise it in steps of three, one node for each zone. Drain and remove the last nodes before you lower it.
  replicas: 3
  ordinals: { start: 4 }
  podManagementPolicy: Parallel
  minReadySeconds: 30
  selector:
    matchLabels: { app: lineal, set: added }
  template:
    metadata:
      labels: { app: lineal, set: added }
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
            - name: POD_NAME
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
            - { name: LINEAL_PEER_ADDRESS, value: "$(POD_NAME).lineal-peers:7450" }
            - name: LINEAL_JOIN
              value: lineal-1.lineal-peers:7450,lineal-2.lineal-peers:7450,lineal-3.lineal-peers:7450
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
