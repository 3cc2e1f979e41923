//go:build install

package endtoend

import (
	"bytes"
	"crypto/sha256"
	"debug/elf"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	modulePath       = "github.com/rivenmoor/heptad"
	installedVersion = "v0.0.1"
	installedKey     = "org1/default/database-password"

	readerProgram = `package main

import (
	"context"
	"log"
	"os"

	"github.com/rivenmoor/heptad/client"
)

func main() {
	session, err := client.Open(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	defer session.Close()
	secret, err := session.Get(context.Background(), os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	os.Stdout.Write(secret.Value)
}
`
)

// runProgram returns the trimmed standard output. environment is added to that of the test.
func runProgram(t *testing.T, directory string, environment []string, arguments ...string) string {
	t.Helper()
	var errorOutput bytes.Buffer
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Dir, command.Env, command.Stderr = directory, slices.Concat(os.Environ(), environment), &errorOutput
	output, err := command.Output()
	require.NoError(t, err, "%v: %s", arguments, &errorOutput)
	return strings.TrimSpace(string(output))
}

// extractRelease builds this platform's archive, and returns the path of its executable.
func extractRelease(t *testing.T, checkout string) string {
	directory, platform := t.TempDir(), runtime.GOOS+"-"+runtime.GOARCH
	name := "heptad-" + installedVersion + "-" + platform
	runProgram(t, checkout, nil, "make", "release", "RELEASE_VERSION="+installedVersion, "RELEASE_PLATFORMS="+platform, "RELEASE_DIRECTORY="+directory)
	digest := sha256.Sum256([]byte(readText(t, filepath.Join(directory, name+".tar.gz"))))
	require.Equal(t, fmt.Sprintf("%x  %s.tar.gz\n", digest, name), readText(t, filepath.Join(directory, "SHA256SUMS")))
	runProgram(t, directory, nil, "tar", "-xzf", name+".tar.gz")
	return filepath.Join(directory, name, commandName)
}

// publishModule tags the work tree in a new git repository. It returns an environment with an empty
// module cache, in which the module's URL leads to that repository and the go command needs no network.
func publishModule(t *testing.T, checkout string) []string {
	repository := t.TempDir()
	runProgram(t, repository, nil, "git", "init", "--bare")
	for _, arguments := range [][]string{{"add", "--all"}, {"commit", "--message", "Release"}, {"tag", installedVersion}} {
		runProgram(t, checkout, []string{"GIT_CONFIG_GLOBAL=" + os.DevNull}, append([]string{
			"git", "--git-dir", repository, "--work-tree", checkout, "-c", "user.name=test", "-c", "user.email=test@example.invalid",
		}, arguments...)...)
	}
	runProgram(t, checkout, nil, "go", "mod", "download")
	return []string{
		"GOMODCACHE=" + t.TempDir(), "GOPRIVATE=" + modulePath, "GOSUMDB=off",
		"GOPROXY=file://" + runProgram(t, checkout, nil, "go", "env", "GOMODCACHE") + "/cache/download",
		"GIT_ALLOW_PROTOCOL=file", "GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=url.file://" + repository + ".insteadOf", "GIT_CONFIG_VALUE_0=https://" + modulePath,
		// With the release's settings, the dependencies are compiled once.
		"GOFLAGS=-modcacherw -trimpath -mod=mod", "CGO_ENABLED=0",
	}
}

func TestInstallation(t *testing.T) {
	checkout, err := filepath.Abs("../../..")
	require.NoError(t, err)
	released, directory := extractRelease(t, checkout), t.TempDir()
	if runtime.GOOS == "linux" {
		file, err := elf.Open(released)
		require.NoError(t, err)
		defer file.Close()
		require.Nil(t, file.Section(".interp"), "the executable is linked dynamically")
	}
	environment := append(publishModule(t, checkout), "GOBIN="+directory)
	runProgram(t, directory, environment, "go", "install", modulePath+"/cmd/heptad@"+installedVersion)
	installed := filepath.Join(directory, commandName)
	for _, executable := range []string{released, installed} {
		require.Contains(t, runProgram(t, directory, nil, executable, "version"), "heptad "+installedVersion+" ")
	}

	require.NoError(t, os.WriteFile(filepath.Join(directory, "main.go"), []byte(readerProgram), 0o600))
	runProgram(t, directory, environment, "go", "mod", "init", "example.com/reader")
	runProgram(t, directory, environment, "go", "mod", "edit", "-require", modulePath+"@"+installedVersion)
	runProgram(t, directory, environment, "go", "build")

	configPath := filepath.Join(startDev(t, released, t.TempDir()).directory, "org1", "client.toml")
	runProgram(t, directory, nil, installed, "kv", "put", installedKey, "hunter2", "--config", configPath)
	require.Equal(t, "hunter2", runProgram(t, directory, nil, filepath.Join(directory, "reader"), configPath, installedKey))
}
