{{/* Every pod of a role, as HOST:PORT,... It takes the root, the role's name, its replicas and its port. */}}
{{- define "hotshard.addresses" -}}
{{- $root := index . 0 }}{{ $set := printf "%s-%s" $root.Release.Name (index . 1) }}{{ $port := index . 3 }}
{{- range $n := until (int (index . 2)) }}{{ if $n }},{{ end }}{{ $set }}-{{ $n }}.{{ $set }}.{{ $root.Release.Namespace }}.svc:{{ $port }}{{ end }}
{{- end }}

{{- define "hotshard.security" -}}
securityContext: {runAsNonRoot: true, runAsUser: 65532, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
{{- end }}

{{/* A role's names, pods and disruption budget. */}}
{{- define "hotshard.role" }}
{{- $name := printf "%s-%s" .root.Release.Name .role }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
spec:
  clusterIP: None
  # A process must be found before it can be ready, and no memory server is ready during a repair.
  publishNotReadyAddresses: true
  selector: {app: {{ $name }}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  annotations:
    # Helm changes the sets one by one, and `roll` waits until they agree in this.
    hotshard/settings: {{ print .root.Chart.Version (toJson .root.Values) | sha256sum | quote }}
spec:
  replicas: {{ .values.replicas }}
  serviceName: {{ $name }}
  # No pod is ready until the cluster has formed, so they cannot start in turn.
  podManagementPolicy: Parallel
  # Never RollingUpdate. If the template changes during such an update, as in a rollback, the controller stops
  # a second pod while the first is still away. `roll` replaces the pods instead.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: {{ $name }}}
  template:
    metadata:
      labels: {app: {{ $name }}}
    spec:
      {{- include "hotshard.security" .root | nindent 6 }}
      automountServiceAccountToken: false
      # Their variables would begin with HOTSHARD_, as settings do.
      enableServiceLinks: false
      terminationGracePeriodSeconds: {{ .values.gracePeriodSeconds }}
      nodeSelector: {{ toJson (default dict .values.nodeSelector) }}
      tolerations: {{ toJson (default list .values.tolerations) }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: {{ $name }}}
      containers:
        - name: {{ .role }}
          image: {{ required "set `image` to one that is built from packaging/container/Dockerfile" .root.Values.image | quote }}
          command: [hotshard, {{ .role }}]
          args:
            - --listen=0.0.0.0:{{ .port }}
            - --metrics=0.0.0.0:{{ add .port 1 }}
            - --secret-file=/etc/hotshard/secret
            - --log-format=json
            {{- range concat .args .values.args }}
            - {{ quote . }}
            {{- end }}
          env:
            - name: POD_INDEX
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
            - name: HOTSHARD_COORDINATORS
              value: {{ include "hotshard.addresses" (list .root "coordinator" .root.Values.coordinators.replicas 7100) }}
            {{- with .root.Values.rackLabel }}
            - name: HOTSHARD_RACK
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['{{ . }}']"}}
            {{- end }}
          ports:
            - {name: metrics, containerPort: {{ add .port 1 }}}
          resources: {{ toJson .values.resources }}
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          readinessProbe:
            httpGet: {path: /ready, port: {{ add .port 1 }}}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 1
          volumeMounts:
            - {name: secret, mountPath: /etc/hotshard, readOnly: true}
            {{- if eq .role "coordinator" }}
            - {name: admin-secret, mountPath: /etc/admin, readOnly: true}
            {{- end }}
            {{- if .values.storage }}
            - {name: data, mountPath: /var/lib/hotshard}
            {{- end }}
      volumes:
        - name: secret
          secret: {secretName: {{ .root.Values.secretName }}, defaultMode: 0440}
        {{- if eq .role "coordinator" }}
        - name: admin-secret
          secret: {secretName: {{ .root.Values.adminSecretName }}, defaultMode: 0440}
        {{- end }}
  {{- if .values.storage }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ .values.storage }}}}
        {{- with .values.storageClassName }}
        storageClassName: {{ . }}
        {{- end }}
  {{- end }}
---
# A memory server is ready only while the pool could lose one. So this lets `roll` and `kubectl drain` stop one only when that is safe.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
spec:
  maxUnavailable: 1
  # Only a ledger can hold nothing that the cluster needs while it is not ready.
  unhealthyPodEvictionPolicy: {{ eq .role "ledger" | ternary "AlwaysAllow" "IfHealthyBudget" }}
  selector:
    matchLabels: {app: {{ $name }}}
{{- end }}
