# Three replicas and four worker pods. docs/deployment.md has the steps.
apiVersion: v1
kind: Service
metadata: {name: replica}
spec:
  clusterIP: None
  publishNotReadyAddresses: true  # nodes become ready only after they have found each other
  selector: {app: blockfed-replica}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: replica}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: blockfed-replica}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: replica}
spec:
  serviceName: replica
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: blockfed-replica}
  template:
    metadata:
      labels: {app: blockfed-replica}
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch  # otherwise each start makes keys group-readable
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: blockfed-replica}
      initContainers:
        - name: wait-for-files
          image: blockfed
          command: [sh, -c, "until [ -e /volume/node ]; do sleep 1; done"]
          securityContext: &restricted
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts: &mounts
            - {name: node, mountPath: /volume}
      containers:
        - name: replica
          image: blockfed
          args: [replica, /volume/node]
          # With several regions: env: [{name: BLOCKFED_REGION, value: eu}]
          securityContext: *restricted
          volumeMounts: *mounts
          resources:
            requests: {cpu: "2", memory: 4Gi}
          readinessProbe:
            timeoutSeconds: 5
            exec:
              command:
                - sh
                - -c
                - >-
                  curl --fail --silent --noproxy '*' --connect-to ::127.0.0.1:7400
                  --cacert /volume/node/ca.pem --cert /volume/node/credential.pem
                  https://p7400.$HOSTNAME.blockfed.internal/health
  volumeClaimTemplates:
    - metadata: {name: node}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 200Gi}
---
apiVersion: v1
kind: Service
metadata: {name: worker}
spec:
  clusterIP: None
  publishNotReadyAddresses: true  # nodes become ready only after they have found each other
  selector: {app: blockfed-worker}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: worker}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: blockfed-worker}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: worker}
spec:
  serviceName: worker
  replicas: 4
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: blockfed-worker}
  template:
    metadata:
      labels: {app: blockfed-worker}
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch  # otherwise each start makes keys group-readable
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: blockfed-worker}
      initContainers:
        - name: wait-for-files
          image: blockfed
          command: [sh, -c, "until [ -e /volume/node ]; do sleep 1; done"]
          securityContext: &restricted
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts: &mounts
            - {name: node, mountPath: /volume}
      containers:
        - name: worker
          image: blockfed
          # Without `limits`, the defaults would be shares of the whole machine.
          args: [worker, /volume/node, --processes=4, --staging-memory=1400MiB]
          # With several regions: env: [{name: BLOCKFED_REGION, value: eu}]
          securityContext: *restricted
          volumeMounts: *mounts
          resources:
            requests: {cpu: "4", memory: 16Gi}
          readinessProbe:
            timeoutSeconds: 5
            exec:
              command:
                - sh
                - -c
                - >-
                  curl --fail --silent --noproxy '*' --connect-to ::127.0.0.1:7500
                  --cacert /volume/node/ca.pem --cert /volume/node/credential.pem
                  https://p7500.$HOSTNAME.blockfed.internal/health
  volumeClaimTemplates:
    - metadata: {name: node}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 50Gi}
