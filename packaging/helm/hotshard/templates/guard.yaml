{{- if .Values.memoryServers.guardReplicas }}
{{- $set := print .Release.Name "-memory-server" }}
{{- $name := print .Release.Namespace "-" $set }}
# Fewer replicas would end servers without a look at the disruption budget, as would a rollback to before some were added.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata:
  name: {{ $name }}
spec:
  matchConstraints:
    namespaceSelector:
      matchLabels: {kubernetes.io/metadata.name: {{ .Release.Namespace }}}
    resourceRules:
      - {apiGroups: [apps], apiVersions: [v1], operations: [UPDATE], resources: [statefulsets, statefulsets/scale], resourceNames: [{{ $set }}]}
  validations:
    - expression: >-
        object.spec.?replicas.orValue(0) >= oldObject.spec.?replicas.orValue(0) ||
        object.spec.?replicas.orValue(0) == oldObject.spec.replicas - 1 &&
        oldObject.status.replicas == oldObject.spec.replicas &&
        oldObject.status.?readyReplicas.orValue(0) == oldObject.spec.replicas
      message: memory servers hold the only copy of the data, so remove one at a time, through Helm, and only while all are ready
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata:
  name: {{ $name }}
spec:
  policyName: {{ $name }}
  validationActions: [Deny]
{{- end }}
