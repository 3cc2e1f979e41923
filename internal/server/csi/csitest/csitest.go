// Package csitest calls a CSI provider through the gRPC client of the Secrets Store CSI driver.
package csitest

import (
	"encoding/json"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"sigs.k8s.io/secrets-store-csi-driver/provider/v1alpha1"
)

// ConnectDriver returns a client whose calls wait until the provider listens.
func ConnectDriver(t testing.TB, socketPath string) v1alpha1.CSIDriverProviderClient {
	connection, err := grpc.NewClient("unix:"+socketPath,
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.WaitForReady(true)))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	return v1alpha1.NewCSIDriverProviderClient(connection)
}

// BuildMountRequest returns what the driver sends for a SecretProviderClass with parameters.
func BuildMountRequest(t testing.TB, jwt string, expiryTime time.Time, parameters map[string]string) *v1alpha1.MountRequest {
	tokens, err := json.Marshal(map[string]any{"heptad": map[string]any{"token": jwt, "expirationTimestamp": expiryTime}})
	require.NoError(t, err)
	attributes := map[string]string{
		"csi.storage.k8s.io/pod.name": "billing", "csi.storage.k8s.io/pod.namespace": "shop", "csi.storage.k8s.io/ephemeral": "true",
		"csi.storage.k8s.io/serviceAccount.tokens": string(tokens), "secretProviderClass": "billing",
	}
	maps.Copy(attributes, parameters)
	encoded, err := json.Marshal(attributes)
	require.NoError(t, err)
	return &v1alpha1.MountRequest{Attributes: string(encoded), Secrets: "null", TargetPath: "/unused", Permission: "420"}
}

// GetContents returns the content of each file by its path.
func GetContents(response *v1alpha1.MountResponse) map[string]string {
	contents := map[string]string{}
	for _, file := range response.GetFiles() {
		contents[file.Path] = string(file.Contents)
	}
	return contents
}
