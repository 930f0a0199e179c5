"""Migrates and queries a shop with Django. Arguments: PORT DATABASE READ_ONLY_USER."""
import os
import sys
from decimal import Decimal

import django
from django.conf import settings
from django.core.management import call_command
from django.db import IntegrityError, connection, connections, migrations, models, transaction
from django.db.migrations.executor import MigrationExecutor
from django.db.models import Count, Exists, F, OuterRef, Q, Sum, functions

SERVER = {"ENGINE": "django.db.backends.mysql", "HOST": "127.0.0.1", "PORT": sys.argv[1], "NAME": sys.argv[2],
          "PASSWORD": os.environ["MYSQL_PWD"]}
settings.configure(
    DATABASES={"default": {**SERVER, "USER": "root"}, "replica": {**SERVER, "USER": sys.argv[3]}},
    INSTALLED_APPS=["django.contrib." + name for name in ("contenttypes", "auth", "sessions")])
django.setup()


class ShopMigration(migrations.Migration):
    operations = [
        migrations.CreateModel("Order", [
            ("id", models.AutoField(primary_key=True)),
            ("buyer", models.ForeignKey("auth.User", models.CASCADE)),
            ("amount", models.DecimalField(max_digits=8, decimal_places=2)),
            ("created", models.DateTimeField(auto_now_add=True, db_index=True)),
            ("watchers", models.ManyToManyField("auth.Group"))]),
        migrations.AddField("Order", "details", models.JSONField(default=dict)),
        migrations.AddField("Order", "code", models.CharField(max_length=20, null=True)),
        migrations.RenameField("Order", "amount", "total"),
        migrations.AlterField("Order", "id", models.BigAutoField(primary_key=True)),
        migrations.AddConstraint("Order", models.CheckConstraint(condition=Q(total__gt=0), name="positive")),
        migrations.AddConstraint("Order", models.UniqueConstraint(functions.Lower("code"), name="unique_code")),
    ]


def run_queries(apps):
    users, orders = apps.get_model("auth.User").objects, apps.get_model("shop.Order").objects
    buyer = users.create(username="ann")
    orders.bulk_create(orders.model(buyer=buyer, total=n, code=f"c{n}", details={"size": n}) for n in (1, 2, 3))
    with transaction.atomic():
        order = orders.select_for_update(skip_locked=True).select_related("buyer").order_by("id")[0]
        order.watchers.create(name="staff")
        orders.filter(buyer__username="ann").update(total=F("total") + Decimal("0.5"))
    for invalid in ({"total": 0}, {"total": 1, "code": "C1"}):
        try:
            with transaction.atomic():
                orders.create(buyer=buyer, total=9)
                orders.create(buyer=buyer, **invalid)
        except IntegrityError:
            pass
    assert orders.aggregate(Sum("total")) == {"total__sum": Decimal("7.5")}
    assert orders.filter(details__size__gt=1, details__has_key="size").distinct().count() == 2
    assert orders.get(details__contains={"size": 1}, watchers__name__iexact="STAFF") == order
    assert users.filter(Exists(orders.filter(buyer=OuterRef("pk"), code__regex="^c"))).count() == 1
    assert sum(row["n"] for row in orders.values(day=functions.TruncDay("created")).annotate(n=Count("id"))) == 3
    with transaction.atomic("replica"), connections["replica"].cursor() as cursor:
        assert orders.using("replica").filter(buyer__username="ann").count() == 3
        cursor.execute("SHOW STATUS LIKE 'Primary_statements'")
        assert cursor.fetchone()[1] == "0"
    buyer.delete()
    assert not orders.exists()


call_command("migrate", verbosity=0)
state = MigrationExecutor(connection).loader.project_state()
migration = ShopMigration("initial", "shop")
with connection.schema_editor() as editor:
    migrated = migration.apply(state.clone(), editor)
run_queries(migrated.apps)
call_command("inspectdb")
with connection.schema_editor() as editor:
    migration.unapply(state, editor)
for application in ("sessions", "contenttypes"):
    call_command("migrate", application, "zero", verbosity=0)
assert connection.introspection.table_names() == ["django_migrations"]
