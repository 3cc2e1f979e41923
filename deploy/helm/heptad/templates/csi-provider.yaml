{{- define "heptad.csi-provider.files" -}}
csi-provider.toml: |
  {{- include "heptad.clientConfig" . | nindent 2 }}
  audience = {{ toJson .Values.audience }}
  metrics_address = ":7403"
  {{- .Values.csiProvider.extraConfig | nindent 2 }}
{{- end -}}

{{/* Only root can create a socket in the driver's directory. The provider drops that privilege before it serves. */}}
{{- define "heptad.csi-provider.component" -}}
name: csi-provider
startsAsRoot: true
arguments: [--socket=/run/heptad/providers/heptad.sock, --run-as=65532]
volumes:
  - name: providers
    hostPath: {path: {{ toJson .Values.csiProvider.providersDirectory }}, type: DirectoryOrCreate}
volumeMounts:
  - {name: providers, mountPath: /run/heptad/providers}
{{- end -}}

{{- if .Values.csiProvider.enabled }}
{{- $component := include "heptad.csi-provider.component" . | fromYaml | merge (dict "root" . "values" .Values.csiProvider) }}
{{ include "heptad.configMap" $component }}
---
apiVersion: apps/v1
kind: DaemonSet
{{ include "heptad.metadata" $component }}
spec:
  updateStrategy:
    rollingUpdate: {maxUnavailable: 10%}
  {{- include "heptad.podTemplate" $component | nindent 2 }}
---
{{ include "heptad.supportingObjects" $component }}
{{- end }}
