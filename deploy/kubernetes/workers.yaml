# One worker on each node with the label gradcode/site=east. Copy this for each further site.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: worker-east
spec:
  updateStrategy:
    rollingUpdate: {maxUnavailable: 100%}
  selector:
    matchLabels: {app: gradcode-worker, site: east}
  template:
    metadata:
      labels: {app: gradcode-worker, site: east}
    spec:
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
      automountServiceAccountToken: false
      nodeSelector: {gradcode/site: east}
      # Spot nodes have such a taint, whose key depends on the cloud. The label selects the nodes.
      tolerations: [{operator: Exists, effect: NoSchedule}]
      # The worker is named after the node's address, so an exclusion outlasts the pod.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      containers:
        - name: worker
          image: gradcode
          command: [tini, --, sh, -ec]
          args:
            - |
              gradcode enroll --token /tokens/east.token --output-dir /run/gradcode/credentials
              exec gradcode worker /run/gradcode/credentials
          env:
            - {name: GRADCODE_BLOCK_CACHE_DIR, value: /var/cache/gradcode/blocks}
            - {name: GRADCODE_BLOCK_CACHE_GB, value: "4"}  # Below the sizeLimit of its volume.
          resources:
            requests: {cpu: "3", memory: 8Gi, ephemeral-storage: 5Gi}
          volumeMounts:
            - {name: tokens, mountPath: /tokens, readOnly: true}
            - {name: credentials, mountPath: /run/gradcode}
            - {name: cache, mountPath: /var/cache/gradcode}
      volumes:
        - name: tokens
          persistentVolumeClaim: {claimName: tokens, readOnly: true}
        - name: credentials
          emptyDir: {medium: Memory}
        - name: cache
          emptyDir: {sizeLimit: 5Gi}
