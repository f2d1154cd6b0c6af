# The cluster directory, with the authority's key, and the nightly state.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: operator
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 100Gi}
---
# The only volume that workers share with the operator.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: tokens
spec:
  accessModes: [ReadWriteMany]
  resources:
    requests: {storage: 1Gi}
---
apiVersion: v1
kind: Service
metadata:
  name: enroll
spec:
  clusterIP: None # No proxy in between, so the server sees each node's address.
  selector: {app: gradcode-operator}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: operator
spec:
  strategy: {type: Recreate}
  selector:
    matchLabels: {app: gradcode-operator}
  template:
    metadata:
      labels: {app: gradcode-operator}
    spec:
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
      automountServiceAccountToken: false
      containers:
        - name: enroll-server
          image: gradcode
          command: [tini, --, sh, -ec]
          args:
            - |
              [ -d "$GRADCODE_CLUSTER/authority" ] || gradcode init "$GRADCODE_CLUSTER" \
                --coordinator east=coordinator-0.coordinators.gradcode.svc \
                --coordinator west=coordinator-1.coordinators.gradcode.svc \
                --coordinator north=coordinator-2.coordinators.gradcode.svc
              mkdir -p /state/nightly/incoming
              exec gradcode enroll-server
          env:
            - {name: GRADCODE_CLUSTER, value: /state/cluster}
          volumeMounts:
            - {name: state, mountPath: /state}
            - {name: tokens, mountPath: /tokens}
      volumes:
        - name: state
          persistentVolumeClaim: {claimName: operator}
        - name: tokens
          persistentVolumeClaim: {claimName: tokens}
---
apiVersion: batch/v1
kind: CronJob
metadata:
  name: nightly
spec:
  schedule: "0 0 * * *"
  timeZone: Etc/UTC # Keep TZ below equal to it, since --deadline is a local time.
  concurrencyPolicy: Forbid
  startingDeadlineSeconds: 3600
  jobTemplate:
    spec:
      activeDeadlineSeconds: 82800
      # A night retries its stages itself. Only a pod that was disrupted or killed, as for lack of
      # memory (status 137), is replaced, and that one continues the night.
      backoffLimit: 3
      podFailurePolicy:
        rules:
          - action: Ignore
            onPodConditions: [{type: DisruptionTarget, status: "True"}]
          - action: FailJob
            onExitCodes: {containerName: nightly, operator: NotIn, values: [137]}
      template:
        spec:
          securityContext:
            runAsNonRoot: true
            fsGroup: 7400
            fsGroupChangePolicy: OnRootMismatch
          automountServiceAccountToken: false
          restartPolicy: Never
          affinity:
            podAffinity: # The volume "operator" is attached to that pod's node.
              requiredDuringSchedulingIgnoredDuringExecution:
                - topologyKey: kubernetes.io/hostname
                  labelSelector:
                    matchLabels: {app: gradcode-operator}
          containers:
            - name: nightly
              image: gradcode
              command: [tini, --, gradcode, night]
              args:
                - /job/job.toml
                - --cluster=/state/cluster
                - --state-dir=/state/nightly
                - --dataset=s3://freight/dataset
                - --deadline=06:00
                - --token
                - east
                # The nodes' subnet. Without it, a node gets a vote for each of its pod addresses.
                - --server enroll.gradcode.svc --site east --count 400 --network 10.1.0.0/16
              env:
                - {name: TZ, value: Etc/UTC}
              volumeMounts:
                - {name: job, mountPath: /job}
                - {name: state, mountPath: /state}
                - {name: tokens, mountPath: /state/nightly/tokens}
          volumes:
            - name: job
              configMap: {name: job}
            - name: state
              persistentVolumeClaim: {claimName: operator}
            - name: tokens
              persistentVolumeClaim: {claimName: tokens}
