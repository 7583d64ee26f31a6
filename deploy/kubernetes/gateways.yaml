# The three gateways of group 1. See docs/operating/containers.md.
apiVersion: v1
kind: Service
metadata:
  name: rakestone
spec:
  clusterIP: None
  # A replica becomes ready only after it has reached its peers, so their names must resolve before that.
  publishNotReadyAddresses: true
  selector:
    app: rakestone-gateway-1
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: rakestone-gateway-1
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      app: rakestone-gateway-1
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: gateway-1
spec:
  serviceName: rakestone
  replicas: 3
  # No replica of a new group is ready until all have started.
  podManagementPolicy: Parallel
  # A rolling update would stop a second replica while one is down, and some upgrades need a stopped group.
  updateStrategy:
    type: OnDelete
  selector:
    matchLabels:
      app: rakestone-gateway-1
  template:
    metadata:
      labels:
        app: rakestone-gateway-1
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 15
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  app: rakestone-gateway-1
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile:
          type: RuntimeDefault
      containers:
        - name: gateway
          image: rakestone
          command: [start-gateway]
          env:
            - name: RAKESTONE_GROUP
              value: "1"
            - name: RAKESTONE_FORMAT_UNTIL
              valueFrom:
                configMapKeyRef:
                  name: rakestone-format
                  key: until
                  optional: true
          ports:
            - {name: replication, containerPort: 7000}
            - {name: strategy, containerPort: 7001}
            - {name: admin, containerPort: 7002}
            - {name: https, containerPort: 7003}
          # With equal, whole values, the static CPU manager gives the pod its own cores.
          resources:
            requests: {cpu: "8", memory: 6Gi}
            limits: {cpu: "8", memory: 6Gi}
          startupProbe:
            httpGet: {scheme: HTTPS, port: https, path: /livez}
            periodSeconds: 1
            timeoutSeconds: 5
            failureThreshold: 300
          livenessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /livez}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 3
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /readyz}
            periodSeconds: 1
            timeoutSeconds: 5
            failureThreshold: 1
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          volumeMounts:
            - {name: configuration, mountPath: /etc/rakestone, readOnly: true}
            - {name: keys, mountPath: /etc/rakestone-keys, readOnly: true}
            - {name: data, mountPath: /var/lib/rakestone}
            - {name: sync-marker, mountPath: /dev/shm}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - name: configuration
          configMap: {name: rakestone}
        - name: keys
          secret: {secretName: rakestone-gateway-1, defaultMode: 0440}
        # The node's tmpfs outlives the pod, so a new pod needs only one peer. This requires a node-local data volume.
        - name: sync-marker
          hostPath: {path: /dev/shm, type: Directory}
        - name: temporary
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        storageClassName: local-ssd
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
