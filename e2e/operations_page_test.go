package e2e

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"tagalong/internal/tools/localtest"
)

// machines stands in for what the page's commands need of other machines. Each is a folder, in which a command's paths are looked up.
// Under root, the nodes run as nobody, and so meet the same permissions as the page's user.
const machines = `set -e
trap 'kill $(cat "$city"/*/pid); for pid in $(cat "$city"/*/pid); do tail --pid $pid -s 0.1 -f /dev/null; done' EXIT
ssh() (
	root=$city/${1#root@}
	cd "$root"
	env -u TAGALONG_TOKEN root="$root" PATH="$root/usr/local/bin:$PATH" bash -ec "$(sed -E "s# /(etc|usr|var)/# $root/\1/#g; s#-o tagalong#-o $user#" <<<"$2")"
)
useradd() { :; }
runuser() { setpriv --reuid "$user" "${@:4}"; }
systemctl() (
	unit=$root/etc/systemd/system/tagalong.service
	set -a && . "$root$(sed -n s/^EnvironmentFile=//p "$unit")"
	eval "setpriv --reuid $user $(sed -n "s#^ExecStart=#$root#p" "$unit" | sed "s# /# $root/#") >&2 &"
	echo $! >"$root/pid"
)
export -f useradd runuser systemctl
`

// The operators' pages' commands run as written, but for their hosts, ports and folders.
func TestOperationsPage(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("jq"); err != nil || runtime.GOOS != "linux" {
		t.Skip("the page needs Linux and jq")
	}
	install, start := blocksUnder(t, "installing", "Install"), blocksUnder(t, "installing", "Start a cluster")
	backup, restore := blocksUnder(t, "backups", "Back up"), blocksUnder(t, "backups", "Restore a cluster")
	packaged, err := os.ReadFile("../packaging/node.env")
	city, port, user := t.TempDir(), reservePorts(t, 8), os.Getuid()
	if user == 0 {
		user = 65534
		err = errors.Join(err, os.Chmod(filepath.Dir(city), 0o755), os.Chmod(city, 0o755))
	}
	if err != nil {
		t.Fatal(err)
	}
	writeCertificate(t, city)
	var addresses []string
	names := []string{"r1", "r2", "r3", "e01"}
	for i, name := range names {
		addresses = append(addresses, name+".example.net:7400", fmt.Sprint("127.0.0.1:", port+2*i), name+".example.net:7480", fmt.Sprint("127.0.0.1:", port+2*i+1))
	}
	script := machines
	for _, name := range names {
		host := name + ".example.net"
		settings := strings.NewReplacer(":443", ":7480", "https://e01.example.net", "https://e01.example.net:7480").Replace(string(packaged))
		if name != "e01" {
			settings = strings.NewReplacer(" r1 ", " "+name+" ", "address r1", "address "+name, "https://r1", "https://"+name).Replace(start[0])
		}
		settings = strings.NewReplacer(" :74", " "+host+":74", "/etc/", filepath.Join(city, host, "etc")+"/").Replace(settings)
		script += fmt.Sprintf("mkdir -p %[1]s/{usr/local/bin,etc/systemd/system}\ncp \"$(which tagalong)\" \"$unit\" *.pem %[1]s\n"+
			"cat >%[1]s/node.env <<'END'\n%[2]sEND\nssh root@%[1]s '%[3]s'\n", host, settings, install[0])
	}
	script += strings.Join(start[1:], "") + backup[0] + restore[0] +
		"until tagalong status --url https://r1.example.net:7480 | grep e01; do test $SECONDS -lt 300; sleep 0.2; done\necho all done\n"

	unit, _ := filepath.Abs("../packaging/tagalong.service")
	shell := exec.Command("bash", "-c", strings.NewReplacer(addresses...).Replace(script))
	shell.Dir = city
	shell.Env = append(os.Environ(), "PATH="+filepath.Dir(localtest.Binary(t))+":"+os.Getenv("PATH"), "SSL_CERT_FILE="+filepath.Join(city, "cert.pem"),
		"city="+city, "unit="+unit, fmt.Sprint("user=", user))
	if r := localtest.StartCommand(t, shell).Wait(); r.Code != 0 || !strings.Contains(r.Stdout, "all done") {
		t.Fatal(r)
	}
}

func blocksUnder(t *testing.T, name, heading string) (blocks []string) {
	page, err := os.ReadFile("../docs/guide/" + name + ".md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(page), "\n## "+heading)
	section, _, _ = strings.Cut(section, "\n## ")
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1) {
		blocks = append(blocks, block[1])
	}
	return blocks
}

// writeCertificate borrows the standard library's certificate for loopback.
func writeCertificate(t *testing.T, dir string) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	if err != nil {
		t.Fatal(err)
	}
	for name, block := range map[string]*pem.Block{"cert.pem": {Type: "CERTIFICATE", Bytes: server.Certificate().Raw}, "key.pem": {Type: "PRIVATE KEY", Bytes: key}} {
		if err := os.WriteFile(filepath.Join(dir, name), pem.EncodeToMemory(block), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}
