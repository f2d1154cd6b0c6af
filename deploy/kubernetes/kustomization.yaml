apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: gradcode
resources: [coordinators.yaml, operator.yaml, workers.yaml]
images:
  - name: gradcode
    newName: registry.example.com/gradcode
    newTag: "0.5.0"
