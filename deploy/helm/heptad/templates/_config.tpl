{{/* The prefix of every object's name. A StatefulSet's name may have 52 characters. */}}
{{- define "heptad.prefix" -}}
{{- ternary .Release.Name (printf "%s-heptad" .Release.Name) (contains "heptad" .Release.Name) | trunc 39 | trimSuffix "-" -}}
{{- end -}}

{{/*
A TOML array of the addresses of the issuers or gateways. Takes root, name, port, external and listsEachPod.
A client prefers the Service, which spreads the load, and fails over to single pods sooner than Kubernetes removes an endpoint.
*/}}
{{- define "heptad.addresses" -}}
{{- $values := get .root.Values .name -}}
{{- $name := printf "%s-%s" (include "heptad.prefix" .root) .name -}}
{{- $suffix := printf "%s.svc.%s:%d" .root.Release.Namespace .root.Values.clusterDomain .port -}}
{{- $addresses := list -}}
{{- if $values.enabled -}}
  {{- if not .listsEachPod -}}
    {{- $addresses = list (printf "%s.%s" $name $suffix) -}}
  {{- end -}}
  {{- range until (ternary $values.count (min $values.count 2) (not (empty .listsEachPod)) | int) -}}
    {{- $addresses = append $addresses (printf "%s-%d.%s-pods.%s" $name . $name $suffix) -}}
  {{- end -}}
{{- end -}}
{{- $addresses = concat $addresses .external | default list -}}
{{- if gt (len $addresses) 8 -}}
  {{- fail (printf "%s_address would have %d entries, expected at most 8" .name (len $addresses)) -}}
{{- end -}}
{{- toJson $addresses -}}
{{- end -}}

{{/* Takes root and listsEachPod. */}}
{{- define "heptad.issuerAddress" -}}
{{- if not (or .root.Values.issuer.enabled .root.Values.externalIssuerAddresses) -}}
  {{- fail "externalIssuerAddresses is required if issuer.enabled is false" -}}
{{- end -}}
issuer_address = {{ include "heptad.addresses" (dict "root" .root "name" "issuer" "port" 7402 "external" .root.Values.externalIssuerAddresses "listsEachPod" .listsEachPod) }}
{{- end -}}

{{- define "heptad.gatewayAddress" -}}
gateway_address = {{ include "heptad.addresses" (dict "root" . "name" "gateway" "port" 7407 "external" .Values.externalGatewayAddresses) }}
{{- end -}}

{{/* The fields of every process that dials replicas as a client. It reaches its own replica without the load balancer. */}}
{{- define "heptad.clusterFields" -}}
{{- $addresses := deepCopy .Values.dialAddresses -}}
{{- if and .Values.replica.enabled (not (hasKey $addresses .Values.company)) -}}
  {{- $_ := set $addresses .Values.company (printf "%s-replica.%s.svc.%s:7400" (include "heptad.prefix" .) .Release.Namespace .Values.clusterDomain) -}}
{{- end -}}
company = {{ toJson .Values.company }}
trust_file = "/var/lib/heptad/trust.toml"
{{- range $company, $address := $addresses }}
dial_addresses.{{ toJson $company }} = {{ toJson $address }}
{{- end -}}
{{- end -}}

{{/* A client.toml without an identity. */}}
{{- define "heptad.clientConfig" -}}
{{ include "heptad.clusterFields" . }}
{{ include "heptad.issuerAddress" (dict "root" .) }}
{{ include "heptad.gatewayAddress" . }}
{{- end -}}
