apiVersion: v1
kind: Service
metadata:
  name: coordinators
spec:
  clusterIP: None
  publishNotReadyAddresses: true # A coordinator needs its peers to become ready.
  selector: {app: gradcode-coordinator}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: coordinators
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: gradcode-coordinator}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: coordinator
spec:
  serviceName: coordinators
  replicas: 3
  podManagementPolicy: Parallel
  updateStrategy: {type: OnDelete} # An upgrade restarts all three together.
  selector:
    matchLabels: {app: gradcode-coordinator}
  template:
    metadata:
      labels: {app: gradcode-coordinator}
    spec:
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
      automountServiceAccountToken: false
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector:
                matchLabels: {app: gradcode-coordinator}
      containers:
        - name: coordinator
          image: gradcode
          command: [tini, --, sh, -ec]
          args:
            - |
              tar -xf /secret/coordinators.tar -C /run/gradcode "$POD_NAME"
              case $POD_IP in *:*) status_host=:: ;; *) status_host=0.0.0.0 ;; esac
              exec gradcode coordinator "/run/gradcode/$POD_NAME" --data-dir /data/replica \
                --status-host "$status_host" ${BOOTSTRAP:+--bootstrap}
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: POD_IP # The readiness probe connects to it.
              valueFrom:
                fieldRef: {fieldPath: status.podIP}
            - name: BOOTSTRAP
              valueFrom:
                configMapKeyRef: {name: bootstrap, key: enabled, optional: true}
          readinessProbe:
            httpGet: {path: /health/ready, port: 7405}
            timeoutSeconds: 5
          resources:
            requests: {cpu: "8", memory: 32Gi}
          volumeMounts:
            - {name: secret, mountPath: /secret, readOnly: true}
            - {name: credentials, mountPath: /run/gradcode}
            - {name: data, mountPath: /data}
      volumes:
        - name: secret
          secret: {secretName: coordinators, defaultMode: 288} # 0440
        - name: credentials
          emptyDir: {medium: Memory}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 500Gi}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: coordinators
spec:
  podSelector:
    matchLabels: {app: gradcode-coordinator}
  policyTypes: [Ingress]
  ingress:
    - ports: [{port: 7400}, {port: 7401}]
    - ports: [{port: 7402}, {port: 7403}, {port: 7404}]
      from:
        - podSelector:
            matchLabels: {app: gradcode-coordinator}
    - ports: [{port: 7405}] # No authentication. A policy never blocks the probes of a pod's node.
      from:
        - namespaceSelector:
            matchLabels: {gradcode/monitoring: "true"}
