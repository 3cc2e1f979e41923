{{/*
These templates take a component: a dict with root, name, values (its section of the values), and optionally ports
(numbers by name), arguments, volumes, volumeMounts, startsAsRoot and usesAPIServer.
*/}}

{{- define "heptad.name" -}}
{{ include "heptad.prefix" .root }}-{{ .name }}
{{- end -}}

{{- define "heptad.selector" -}}
{{ dict "app.kubernetes.io/name" "heptad" "app.kubernetes.io/instance" .root.Release.Name "app.kubernetes.io/component" .name | toJson }}
{{- end -}}

{{- define "heptad.metadata" -}}
metadata:
  name: {{ include "heptad.name" . }}
  namespace: {{ toJson .root.Release.Namespace }}
  labels: {{ include "heptad.selector" . }}
{{- end -}}

{{/* The objects of a component besides its workload and its configuration. */}}
{{- define "heptad.supportingObjects" -}}
apiVersion: v1
kind: ServiceAccount
{{ include "heptad.metadata" . }}
  annotations: {{ toJson (.values.serviceAccountAnnotations | default .root.Values.podDefaults.serviceAccountAnnotations) }}
automountServiceAccountToken: false
{{- if hasKey .values "maxUnavailable" }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
{{ include "heptad.metadata" . }}
spec:
  maxUnavailable: {{ .values.maxUnavailable }}
  {{- /* Without a quorum no replica is ready, and evicting one then would prolong the outage. */}}
  unhealthyPodEvictionPolicy: {{ ternary "IfHealthyBudget" "AlwaysAllow" (eq .name "replica") }}
  selector:
    matchLabels: {{ include "heptad.selector" . }}
{{- end }}
{{- if .ports }}
---
apiVersion: v1
kind: Service
{{ include "heptad.metadata" . }}
  annotations: {{ toJson .values.service.annotations }}
{{- $ports := list }}
{{- range $name, $number := .ports }}
  {{- $ports = append $ports (dict "name" $name "port" $number "targetPort" $name) }}
{{- end }}
{{- /* A replica becomes ready only after its peers have reached it. */}}
{{- $spec := dict "ports" $ports "selector" (include "heptad.selector" . | fromJson) "publishNotReadyAddresses" (eq .name "replica") }}
spec: {{- mergeOverwrite $spec .values.service.spec | toYaml | nindent 2 }}
{{- end }}
{{- end -}}

{{- define "heptad.deployment" -}}
apiVersion: apps/v1
kind: Deployment
{{ include "heptad.metadata" . }}
spec:
  replicas: {{ .values.count }}
  strategy:
    rollingUpdate: {maxUnavailable: 0}
  {{- include "heptad.podTemplate" . | nindent 2 }}
{{- end -}}

{{/* Each pod has a DNS name, also while it is not ready: a replica needs its issuers before the cluster serves. */}}
{{- define "heptad.statefulSet" -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ include "heptad.name" . }}-pods
  namespace: {{ toJson .root.Release.Namespace }}
  labels: {{ include "heptad.selector" . }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{ include "heptad.selector" . }}
  ports:
    {{- range $name, $number := .ports }}
    - {name: {{ $name }}, port: {{ $number }}, targetPort: {{ $name }}}
    {{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
{{ include "heptad.metadata" . }}
spec:
  replicas: {{ ternary 1 .values.count (eq .name "replica") }}
  serviceName: {{ include "heptad.name" . }}-pods
  podManagementPolicy: Parallel
  {{- include "heptad.podTemplate" . | nindent 2 }}
  {{- with .values.storage }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .className }}
        storageClassName: {{ toJson . }}
        {{- end }}
        resources:
          requests: {storage: {{ toJson .size }}}
  {{- end }}
{{- end -}}
