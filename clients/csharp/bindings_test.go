package csharp_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tagalong/internal/tools/localtest"
)

func TestBindingsCompileAndCall(t *testing.T) {
	if os.Getenv("TAGALONG_TEST_DOTNET") == "" {
		t.Skip("set TAGALONG_TEST_DOTNET=1 after running ./build and npm ci")
	}
	const function = "../testdata/guild"
	dir := t.TempDir()
	generated := filepath.Join(dir, "Guild.cs")
	if r := localtest.Run(t, "bindings", function, "--csharp", generated, "--namespace", "Game.Server"); r.Code != 0 {
		t.Fatal(r)
	}
	run := func(program string, args ...string) localtest.Result {
		return localtest.StartCommand(t, exec.Command(program, args...)).Wait()
	}
	csc := func(flags ...string) localtest.Result {
		return run("csc", append(flags, "-nologo", "-optimize", "-langversion:9", "-warn:5", "-warnaserror", "-nullable:enable", "-r:bin/mono/Tagalong.dll", generated, "bindings/Program.cs")...)
	}
	for _, r := range []localtest.Result{
		csc("-out:" + filepath.Join(dir, "Bindings.exe")),
		run("dotnet", "build", "bindings", "-p:Generated="+generated, "--configuration", "Release", "--artifacts-path", dir, "--output", filepath.Join(dir, "dotnet"), "--disable-build-servers", "-warnaserror"),
	} {
		if r.Code != 0 {
			t.Fatal(r)
		}
	}
	for mistake, complaint := range map[string]string{"WRONG_METHOD": "CS1061", "MISSING_FIELD": "CS7036", "WRONG_TYPE": "CS1503", "WATCHED_WRITE": "CS1061"} {
		if r := csc("-out:"+filepath.Join(dir, "Wrong.exe"), "-define:"+mistake); !strings.Contains(r.Stdout, "error "+complaint) {
			t.Errorf("%s gave %v; want the error %s", mistake, r, complaint)
		}
	}

	c := localtest.Up(t, "")
	c.Must("deploy", function)
	t.Setenv("MONO_PATH", "bin/mono")
	for runtime, program := range map[string]string{"dotnet": "dotnet/Bindings.dll", "mono": "Bindings.exe"} {
		r := run(runtime, filepath.Join(dir, program), c.Node("r1").URL, c.Token, runtime)
		if t.Log(runtime, r.Stdout); r.Code != 0 || !strings.Contains(r.Stdout, "all passed") {
			t.Errorf("on %s: %v", runtime, r)
		}
	}
}
