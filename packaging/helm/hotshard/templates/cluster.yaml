{{- $v := .Values }}
{{- $coordinators := "--coordinators=$(HOTSHARD_COORDINATORS)" }}
{{- $data := "--data=/var/lib/hotshard/data" }}

{{- $args := list (print "--memory=" $v.memoryServers.memory) }}
{{- include "hotshard.role" (dict "root" . "role" "memory-server" "port" 7200 "values" $v.memoryServers "args" $args) }}

{{- $pool := include "hotshard.addresses" (list . "memory-server" $v.memoryServers.replicas 7200) }}
{{- $args = list $coordinators $data "--id=$(POD_INDEX)" (print "--memory-servers=" $pool) (print "--nodes=" $v.nodes.replicas) }}
{{- $args = append $args "--admin-secret-file=/etc/admin/secret" }}
{{- range $v.ledgers.prefixes }}{{ $args = append $args (print "--ledger-prefix=" .) }}{{ end }}
{{- if $v.ledgers.prefixes }}{{ $args = append $args (print "--ledgers=" $v.ledgers.replicas) }}{{ end }}
{{- include "hotshard.role" (dict "root" . "role" "coordinator" "port" 7100 "values" $v.coordinators "args" $args) }}

{{- $args = list $coordinators (print "--memory=" $v.nodes.memory) "--redis=0.0.0.0:6379" "--password-file=/etc/hotshard/redis-password" }}
{{- include "hotshard.role" (dict "root" . "role" "node" "port" 7300 "values" $v.nodes "args" $args) }}

{{- if $v.ledgers.prefixes }}
{{- $args = list $coordinators $data }}
{{- range $v.ledgers.prefixes }}{{ $args = append $args (print "--prefix=" .) }}{{ end }}
{{- include "hotshard.role" (dict "root" . "role" "ledger" "port" 7500 "values" $v.ledgers "args" $args) }}
{{- end }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-redis
spec:
  selector: {app: {{ .Release.Name }}-node}
  ports:
    - {name: redis, port: 6379}
